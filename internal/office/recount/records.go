package recount

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/core/config"
)

// A recordFile has a line for each record: its MAC and its bytes, in base64. A line that is torn or forged is skipped,
// so several processes may append.
type recordFile struct {
	path        string
	key, domain []byte // of the MAC
}

func (f recordFile) mac(record []byte) []byte {
	h := hmac.New(sha256.New, f.key)
	h.Write(f.domain)
	h.Write(record)
	return h.Sum(nil)
}

// seal puts a record's MAC in front of it.
func (f recordFile) seal(record []byte) []byte { return append(f.mac(record), record...) }

// open reverses seal.
func (f recordFile) open(data []byte) (record []byte, sound bool) {
	record = data[min(len(data), sha256.Size):]
	return record, hmac.Equal(data[:len(data)-len(record)], f.mac(record))
}

// read returns the sound records. Only a file that does not exist counts as empty.
func (f recordFile) read() (records [][]byte, _ error) {
	data, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, line := range bytes.Fields(data) {
		b, err := base64.StdEncoding.AppendDecode(nil, line)
		if record, sound := f.open(b); err == nil && sound {
			records = append(records, record)
		}
	}
	return records, nil
}

// add appends some records durably.
func (f recordFile) add(records [][]byte) error {
	var lines []byte
	for _, record := range records { // The newline comes first, so that a torn line before this one cannot spoil it.
		lines = base64.StdEncoding.AppendEncode(append(lines, '\n'), f.seal(record))
	}
	if lines == nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(lines); err != nil {
		return err
	}
	return errors.Join(file.Sync(), config.SyncName(f.path))
}
