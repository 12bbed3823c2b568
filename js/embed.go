// Package js holds the JavaScript package with which users check their receipts, so that the console can serve the
// very same files to browsers. README.md describes that package, and index.js is the file to read first.
package js

import "embed"

// Files are the package's modules.
//
//go:embed *.js
var Files embed.FS
