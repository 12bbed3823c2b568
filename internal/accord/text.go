package accord

import (
	"encoding/base64"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// EncodeAmendment returns an amendment as one line of text.
func EncodeAmendment(m *wire.Amendment) string {
	return base64.StdEncoding.EncodeToString(wire.Marshal(m))
}

// DecodeAmendment reverses EncodeAmendment. It does not verify the amendment.
func DecodeAmendment(text string) (*wire.Amendment, error) {
	data, err := config.AmendmentIn(text)
	if err != nil {
		return nil, err
	}
	m := new(wire.Amendment)
	return m, wire.Unmarshal(data, m)
}
