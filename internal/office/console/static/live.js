// Keeps the page current. The office renders every page whole; this fetches the
// same address again and changes only the nodes that differ, so that keyboard
// focus, selection and scrolling stay where the reader left them.
"use strict";

const page = document.body.dataset.live;
const interval = 2000;
const timeout = 10000;

// inUse reports whether the reader is in a form, or has changed something in it.
function inUse(form) {
  const fields = [...form.querySelectorAll("input, textarea")];
  const changed = (field) => field.value !== field.defaultValue || field.checked !== field.defaultChecked;
  return form.contains(document.activeElement) || fields.some(changed);
}

function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType !== Node.ELEMENT_NODE || old.nodeName !== fresh.nodeName) {
    old.replaceWith(fresh);
    return;
  }
  if (old.nodeName === "FORM") { // never field by field, which could give a ticked box another meaning
    if (!inUse(old)) old.replaceWith(fresh);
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

async function refresh() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(timeout) });
  if (response.status === 401 || (page === "error" && response.ok)) return location.reload();
  if (!response.ok && page !== "error") throw new Error(response.statusText);
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  // New rows push old ones down, so focus follows the link and not its position.
  const href = document.activeElement.closest("main a")?.getAttribute("href");
  for (const id of ["live", "main"]) patch(document.getElementById(id), fresh.getElementById(id));
  if (href && document.activeElement.getAttribute("href") !== href) {
    document.querySelector(`main a[href="${CSS.escape(href)}"]`)?.focus({ preventScroll: true });
  }
}

async function follow() {
  const began = performance.now();
  if (!document.hidden) {
    document.getElementById("lost").hidden = await refresh().then(() => true, () => false);
  }
  // A report of years takes the office seconds.
  setTimeout(follow, page === "period-report" ? Math.max(interval, 4 * (performance.now() - began)) : interval);
}

if (page) setTimeout(follow, interval);
document.addEventListener("click", (event) => {
  if (event.target.id === "print") print();
});
