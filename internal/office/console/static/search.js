// A receipt holds a salt, with which the office could test guesses at a user's
// text. So when one is pasted into a search box, this replaces it with its
// release: the first part, which the tap signed. docs/spec/formats.md has the layout.
"use strict";

function releaseOf(encoded) {
  const bytes = atob(encoded.replaceAll("-", "+").replaceAll("_", "/"));
  const afterName = (at) => at + 1 + bytes.charCodeAt(at);
  const signer = afterName(0) + 8 + 8 + 4 + 32; // the tap's name, lane, index, pieces and root
  const end = afterName(signer) + 64; // the signature
  // A damaged length could make the release reach into the salt.
  if (!(end <= bytes.length) || bytes.slice(0, afterName(0)) !== bytes.slice(signer, afterName(signer))) {
    throw new Error("not a receipt");
  }
  return btoa("\x07release" + bytes.slice(0, end)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

document.addEventListener("input", ({ target, data }) => {
  const receipt = target.type === "search" && /ts2\.([\w-]+)/.exec(target.value);
  // Somebody who types a receipt key by key would go on to type its salt after the replacement.
  if (!receipt || data?.length === 1) return;
  try {
    target.value = "release." + releaseOf(receipt[1]);
  } catch {
    // It is left as it is, and the box's pattern keeps it from being sent.
  }
});
