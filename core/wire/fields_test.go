package wire

import (
	"bytes"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/canon"
)

func TestFieldsHaveOneEncodingHoweverTheyAreTyped(t *testing.T) {
	var typed, decoded Terms
	text := "hold = 2\n[fields]\ndrop = \"\"\"responses.b,\r\n chat.a  chat.a\"\"\"\nrefuse = 'messages.c=no'"
	if err := toml.Unmarshal([]byte(text), &typed.Policy); err != nil || typed.Policy.Fields.check() != nil {
		t.Fatal(err, typed.Policy.Fields.check())
	}
	data := canon.Encode(typed.codeOptional)
	if err := canon.Decode(data, decoded.codeOptional); err != nil || decoded.Policy.Fields != typed.Policy.Fields.Sorted() || decoded.Policy.Hold != 2 {
		t.Errorf("%+v became %+v: %v", typed.Policy.Fields, decoded.Policy.Fields, err)
	}
	for i := range data {
		for bit := range 8 {
			changed, p := bytes.Clone(data), new(Terms)
			changed[i] ^= 1 << bit
			if canon.Decode(changed, p.codeOptional) == nil && !bytes.Equal(canon.Encode(p.codeOptional), changed) {
				t.Errorf("%q is a second encoding", changed)
			}
		}
	}
}

func TestAMistypedFieldIsRefused(t *testing.T) {
	for _, f := range []FieldRules{
		{Drop: "colour"}, {Drop: "chats.colour"}, {Drop: "chat.a.b"}, {Drop: "chat.a=no"}, {Refuse: "chat.a"},
		{Drop: "chat.a", Refuse: "chat.a=no"}, {Refuse: "chat.a=no chat.a=never"},
	} {
		if f.check() == nil {
			t.Errorf("%+v is taken", f)
		}
	}
}
