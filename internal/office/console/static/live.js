// Keeps the page current. The office renders every page whole; this fetches the
// same address again and changes only the nodes that differ, so that keyboard
// focus, selection and scrolling stay where the reader left them.
"use strict";

const page = document.body.dataset.live;
const interval = 2000;
const timeout = 10000;

// isChanged reports whether the reader has entered something in a form. drafts.js keeps those that have words.
function isChanged(form) {
  const fields = [...form.querySelectorAll("input, textarea")];
  const changed = (field) => field.value !== field.defaultValue || field.checked !== field.defaultChecked;
  return Boolean(form.elements.draft) || fields.some(changed);
}

function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType !== Node.ELEMENT_NODE || old.nodeName !== fresh.nodeName) {
    old.replaceWith(fresh);
    return;
  }
  if (old.nodeName === "FORM") { // never field by field, which could give a ticked box another meaning
    if (!old.contains(document.activeElement) && !isChanged(old)) old.replaceWith(fresh);
    else offerChoices(old, fresh);
    return;
  }
  if (old.nodeName === "DETAILS" && (old.open || old.dataset.state === fresh.dataset.state)) fresh.open = old.open;
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  const olds = [...old.childNodes], freshes = [...fresh.childNodes];
  freshes.forEach((node, i) => (i < olds.length ? patch(olds[i], node) : old.append(node)));
  olds.slice(freshes.length).forEach((node) => node.remove());
}

// selectorOf returns what identifies a link or a row's button, wherever it is, or else null.
function selectorOf(element) {
  const name = element.matches("main a") ? "href" : element.matches("main button[form]") ? "id" : null;
  return name && `main ${element.localName}[${name}="${CSS.escape(element.getAttribute(name))}"]`;
}

function update(fresh) {
  const focused = document.activeElement, selector = selectorOf(focused);
  for (const id of ["live", "main"]) patch(document.getElementById(id), fresh.getElementById(id));
  placeDrafts();
  if (!selector) {
    if (focused !== document.activeElement) focused.focus({ preventScroll: true }); // Its draft has moved.
  } else if (selectorOf(document.activeElement) !== selector) { // New rows have pushed the old ones down.
    document.activeElement.blur();
    document.querySelector(selector)?.focus({ preventScroll: true });
  }
}

// refresh returns false once the page has nothing more to wait for.
async function refresh() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(timeout) });
  const signedOut = response.status === 401;
  if (page === "error" && response.ok && response.headers.has("Content-Disposition")) {
    response.body.cancel(); // A reload would download the file, and leave this page to do so again.
    document.getElementById("failed").hidden = true;
    document.getElementById("ready").hidden = false;
    return false;
  }
  if (signedOut ? ![...document.forms].some(isChanged) : page === "error" && response.ok) {
    location.reload();
    return true;
  }
  document.getElementById("signed-out").hidden = !signedOut;
  if (signedOut) return true;
  if (!response.ok && page !== "error") throw new Error(response.statusText);
  update(new DOMParser().parseFromString(await response.text(), "text/html"));
  return true;
}

async function follow() {
  const began = performance.now();
  if (!document.hidden) {
    const goesOn = await refresh().catch(() => null);
    document.getElementById("lost").hidden = goesOn !== null;
    if (goesOn === false) return;
  }
  // A report of years takes the office seconds.
  setTimeout(follow, page === "period-report" ? Math.max(interval, 4 * (performance.now() - began)) : interval);
}

if (page) setTimeout(follow, interval);
document.addEventListener("click", (event) => {
  if (event.detail > 1 && event.target.closest("a, button")) event.preventDefault(); // A double click acts once.
  else if (event.target.id === "print") print();
});

// The report's form has the report's own dates, or else says that it does not.
function markDates(form) {
  form.querySelector("#unapplied").hidden = !isChanged(form) || !document.querySelector(".report");
}
document.addEventListener("input", ({ target: { form } }) => form?.matches(".chooser form") && markDates(form));
addEventListener("pageshow", ({ persisted }) => {
  const form = document.querySelector(".chooser form");
  if (!persisted || !form) return;
  form.reset();
  markDates(form);
});
