import { html } from './dom.js';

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

/** Asks for `fields` and a reason, and passes the values and the `FormData` to `submit`. A failure stays in the dialog. */
export function openActionDialog({ title, description, fields = [], submitLabel, submit }) {
  const errorText = html('p.error', { role: 'alert' });
  const submitButton = html('button.primary', { type: 'submit' }, submitLabel);
  async function handleSubmit(event) {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      const formData = new FormData(event.target);
      await submit(Object.fromEntries(formData), formData);
      dialog.close();
    } catch (error) {
      errorText.textContent = error.message;
      submitButton.disabled = false;
    }
  }
  const dialog = openDialog(
    title,
    html(
      'form',
      { onsubmit: handleSubmit },
      description,
      fields,
      createTextField('reason', 'Reason (recorded with your name)'),
      errorText,
      html('footer', createCloseButton('Cancel'), submitButton),
    ),
  );
}
