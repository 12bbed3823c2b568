// Lists what makes the page hard to read at the window's present width.
(() => {
  const faults = new Set();
  const name = (e) => `<${e.localName} id="${e.id}" class="${e.getAttribute("class") ?? ""}">`;
  const root = document.documentElement;
  if (root.scrollWidth > root.clientWidth) faults.add(`the page is ${root.scrollWidth} px wide`);

  // A box that scrolls or clips would hide its overflow from the page.
  for (const e of document.body.querySelectorAll(":not(input, textarea, select, svg, svg *)")) {
    if (e.clientWidth > 1 && e.scrollWidth > e.clientWidth + 1 && getComputedStyle(e).overflowX !== "visible") {
      faults.add(`${name(e)} scrolls sideways`);
    }
  }

  // So would a column that is squeezed until its words break.
  const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  const range = document.createRange();
  while (texts.nextNode()) {
    const text = texts.currentNode;
    if (text.parentElement.closest("code, pre, svg")) continue;
    for (const word of text.data.matchAll(/\b[A-Za-z]{2,16}\b/g)) {
      range.setStart(text, word.index);
      range.setEnd(text, word.index + word[0].length);
      const lines = new Set([...range.getClientRects()].map((r) => r.top));
      if (lines.size > 1) faults.add(`"${word[0]}" is broken in ${name(text.parentElement)}`);
    }
  }
  return [...faults];
})()
