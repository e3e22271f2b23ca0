package replicate

import (
	"encoding/json"
	"strings"

	"golang.org/x/text/encoding/charmap"

	"cleave/internal/pg/wire"
)

// A session's connections use the database's own encoding, so the names and values in this package's strings do too.

// Scan reads a layout's JSON. The decoder would replace each byte that is not UTF-8, so those pass through it as Latin-1.
func (l *layout) Scan(src any) error {
	text, _ := src.(string)
	wide, err := charmap.ISO8859_1.NewDecoder().String(text)
	if err == nil {
		err = json.Unmarshal([]byte(wide), l)
	}
	texts := []*string{&l.Name}
	for _, columns := range [][]column{l.Columns, l.Key} {
		for i := range columns {
			c := &columns[i]
			texts = append(texts, &c.Name, &c.Declared, &c.Type, &c.Print, &c.Equals, &c.Operand, &c.Collation, c.Fill)
		}
	}
	for _, text := range texts {
		if err == nil && text != nil {
			*text, err = charmap.ISO8859_1.NewEncoder().String(*text)
		}
	}
	return err
}

// readable is a name or a key as people are shown it.
func (s *session) readable(text string) string {
	if decoded, err := wire.Decode(text, s.from.encoding); err == nil {
		return decoded
	}
	return strings.ToValidUTF8(text, "?")
}
