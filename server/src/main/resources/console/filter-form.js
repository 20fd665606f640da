// The toolbar of a list. Its fields are named after the URL's parameters.

import { html } from './dom.js';
import { capitalize, formatLabel } from './format.js';
import { parseLocation, saveParameters } from './location.js';

export function createFilterSelect(name, label, values) {
  return html(
    'select',
    { name, 'aria-label': label, onchange: (event) => event.target.form.requestSubmit() },
    html('option', { value: '' }, `${label}: any`),
    values.map((value) => html('option', { value }, capitalize(formatLabel(value)))),
  );
}

export function createSearchField(label, placeholder) {
  const attributes = { type: 'search', name: 'search', placeholder, 'aria-label': label };
  return html(
    'div.search',
    html('input', { ...attributes, autocapitalize: 'none', autocorrect: 'off', spellcheck: 'false' }),
    html('button', 'Search'),
  );
}

/** Fills `fields` from the URL, and calls `onChange` with their values: at once, and after each change. */
export function createFilterForm(fields, onChange) {
  const element = html('form.toolbar', { role: 'search', onsubmit: handleSubmit }, fields);
  const readValues = () => Object.fromEntries(new FormData(element));
  function handleSubmit(event) {
    event.preventDefault();
    setValues(readValues());
  }
  function setValues(values) {
    for (const field of element.querySelectorAll('[name]')) field.value = values[field.name] ?? '';
    saveParameters(readValues());
    onChange(readValues());
  }
  setValues(parseLocation().parameters);
  return { element, setValues };
}
