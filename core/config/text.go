package config

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text decodes what a person saved: UTF-8, or else what its byte-order mark says. It drops that mark.
func Text(saved io.Reader) io.Reader {
	return transform.NewReader(saved, unicode.BOMOverride(transform.Nop))
}

// lineEnd includes the byte-order mark that is left where two files were joined.
var lineEnd = strings.NewReplacer("\r\n\uFEFF", "\n", "\r\uFEFF", "\n", "\n\uFEFF", "\n", "\r\n", "\n", "\r", "\n")

// ReadText returns a file's [Text], with "\n" for every kind of line ending.
func ReadText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(Text(file))
	text := lineEnd.Replace(string(data))
	if strings.Contains(text, "\x00") {
		return "", fmt.Errorf("%s is not text, or is UTF-16 with no byte-order mark: save it as UTF-8", path)
	}
	return text, err
}

// RereadEvery is how often a running node reads a file that people may change. Polling, unlike a watch on a file,
// works however it is replaced: in place, by a rename, or by moving a symbolic link as Kubernetes does.
const RereadEvery = 500 * time.Millisecond
