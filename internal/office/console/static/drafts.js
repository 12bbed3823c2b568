// Keeps what an inspector has entered in a form, until the office confirms it or the inspector discards it.
//
// A form that has been changed is a draft. A draft is kept whole, with its hidden fields and the words beside each box,
// so a tick can never move to another choice, and the office can see which reply or findings it was about. The tab's
// session storage carries it through the Back button, a reload, a failed request and signing in again.
//
// A draft's key is its page and its form's id. The form sends the key as "draft", and once the office has saved the
// form, it names the key in the next page's address, as "saved".
"use strict";

const drafts = new Map(); // this page's forms that are drafts, by key

function store(form) {
  const copy = form.cloneNode(true); // Markup has only the fields' default values.
  for (const field of copy.querySelectorAll("input, textarea")) {
    if (field.type === "checkbox" || field.type === "radio") field.defaultChecked = field.checked;
    else field.defaultValue = field.value;
  }
  drafts.set(form.elements.draft.value, form);
  sessionStorage.setItem(form.elements.draft.value, copy.outerHTML);
}

// offerChoices gives a closure that was begun before the operator's latest reply the choices of a fresh form, and keeps
// its tick. The closure judges that reply only once the inspector has clicked a choice again.
function offerChoices(form, fresh) {
  const [was, is] = [form, fresh].map((f) => f.querySelector("fieldset[data-reply]"));
  if (!was || !is || was.dataset.reply === is.dataset.reply) return;
  const outcome = was.querySelector(":checked")?.value;
  was.replaceWith(is);
  for (const choice of is.elements) choice.checked = choice.value === outcome;
}

// placeDrafts puts each draft in the place of the form that the office has rendered. If the page no longer has that
// form, as when a colleague has closed the case, the draft goes above the page.
function placeDrafts() {
  const strays = document.getElementById("strays");
  for (const form of drafts.values()) {
    const place = document.querySelector(`main form#${form.id}`);
    if (place === form || (!place && strays.contains(form))) continue;
    if (place) {
      offerChoices(form, place);
      place.replaceWith(form);
    } else {
      strays.append(form);
    }
    form.closest("details")?.setAttribute("open", "");
  }
  strays.hidden = !strays.querySelector("form");
}

function restoreDrafts() {
  const address = new URL(location.href);
  if (address.searchParams.has("saved")) {
    sessionStorage.removeItem(address.searchParams.get("saved"));
    address.searchParams.delete("saved");
    history.replaceState(null, "", address);
  }
  // Reload and Back go from a refusal to the form's own page, which has the draft as it was last left.
  const origin = document.querySelector('[data-address]:not([data-address="/"])')?.dataset.address;
  if (origin) history.replaceState(null, "", origin);
  if (!document.getElementById("strays")) return; // Nobody is signed in.
  for (const form of document.querySelectorAll(".note-form")) {
    if (form.elements.draft) store(form); // The office has sent it back, unsaved.
  }
  if (origin) return; // That page's other forms are not on this one.
  for (const [key, markup] of Object.entries(sessionStorage)) {
    if (!key.startsWith(`${location.pathname}${location.search}#`) || drafts.has(key)) continue;
    const form = new DOMParser().parseFromString(markup, "text/html").forms[0];
    form.querySelector(".kept").hidden = false;
    drafts.set(key, form);
  }
  placeDrafts();
}

function keep(form) {
  if (!form.elements.draft) {
    const value = `${location.pathname}${location.search}#${form.id}`;
    form.append(Object.assign(document.createElement("input"), { type: "hidden", name: "draft", value }));
  }
  form.autocomplete = "off"; // Or the browser would bring the text back after it was saved or discarded.
  store(form);
}

document.addEventListener("input", ({ target: { form } }) => form?.matches(".note-form") && keep(form));
document.addEventListener("click", ({ target }) => {
  if (target.name !== "outcome") return;
  target.form.elements.reply.value = target.closest("fieldset").dataset.reply;
  keep(target.form);
});
document.addEventListener("click", (event) => {
  if (!event.target.matches(".discard")) return;
  event.preventDefault();
  sessionStorage.removeItem(event.target.closest("form").elements.draft.value);
  location.reload();
});
document.addEventListener("submit", ({ target }) => {
  if (target.getAttribute("action") === "/logout") sessionStorage.clear();
});
// The browser may have kept this page in memory, from before its draft was saved or changed.
addEventListener("pageshow", ({ persisted }) => persisted && document.querySelector(".note-form") && location.reload());
restoreDrafts();
