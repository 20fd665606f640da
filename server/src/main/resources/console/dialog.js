// Modal dialogs, and the fields and buttons of operators' actions.

import { html } from './dom.js';
import { isOperator } from './store.js';

/** Opens a modal dialog, which removes itself when it closes. */
export function openDialog(title, ...content) {
  const dialog = html('dialog', { 'aria-label': title }, html('h2', title), content);
  dialog.addEventListener('close', () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

export function createCloseButton(label) {
  return html('button', { type: 'button', onclick: (event) => event.target.closest('dialog').close() }, label);
}

export function createTextField(name, label) {
  return html('label', label, html('input', { name, required: true, maxlength: 1000, autocomplete: 'off' }));
}

/** `options` are `[value, text]` pairs. */
export function createSelectField(name, label, options) {
  return html(
    'label',
    label,
    html(
      'select',
      { name, required: true },
      options.map(([value, text]) => html('option', { value }, text)),
    ),
  );
}

export function createCheckbox(name, value, ...label) {
  return html('label.checkbox', html('input', { type: 'checkbox', name, value }), html('span', label));
}

export function createOperatorButton(label, onclick) {
  const title = !isOperator() && 'Needs an operator credential';
  return html('button.action', { type: 'button', disabled: !isOperator(), title, onclick }, label);
}

/** Asks for `fields` and a reason, and passes the values and the `FormData` to `submit`. A failure stays in the dialog. */
export function openActionDialog({ title, description, fields = [], needsReason = true, submitLabel, submit }) {
  const errorText = html('p.error', { role: 'alert' });
  const submitButton = html('button.primary', { type: 'submit' }, submitLabel);
  const cancelButton = createCloseButton('Cancel');
  /** A request that was sent cannot be taken back, so the dialog stays until its result is known. */
  function setSubmitting(isSubmitting) {
    submitButton.disabled = cancelButton.disabled = isSubmitting;
    dialog.oncancel = () => !isSubmitting;
    dialog.setAttribute('closedby', isSubmitting ? 'none' : 'closerequest');
  }
  async function handleSubmit(event) {
    event.preventDefault();
    errorText.textContent = '';
    setSubmitting(true);
    try {
      const formData = new FormData(event.target);
      await submit(Object.fromEntries(formData), formData);
      dialog.close();
    } catch (error) {
      errorText.textContent = error.message;
      errorText.scrollIntoView({ block: 'nearest' });
      setSubmitting(false);
    }
  }
  const dialog = openDialog(
    title,
    html(
      'form',
      { onsubmit: handleSubmit },
      description,
      fields,
      needsReason && createTextField('reason', 'Reason (recorded with your name)'),
      errorText,
      html('footer', cancelButton, submitButton),
    ),
  );
}
