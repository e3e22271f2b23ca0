package hot

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// Row names the row that one execution of an update picks. A batch sums like updates by it, so other values of the key
// never give the same name.
func (t *Template) Row(q *wire.Query) string {
	var row strings.Builder
	row.WriteString(t.Table.Root.Qualified)
	for _, i := range t.Key {
		row.WriteByte(' ')
		switch text, ok := t.Text(q, i); {
		case !ok:
			row.WriteString("x" + hex.EncodeToString(q.Params[i]))
		case text != "" && strings.Trim(text, "-0123456789") == "":
			row.WriteString(text)
		default:
			row.WriteString(strconv.Quote(text))
		}
	}
	return row.String()
}

// Text returns a parameter in text format, if it is not NULL and is of one of the types that keys usually have.
func (t *Template) Text(q *wire.Query, i int) (string, bool) {
	value := q.Params[i]
	if value == nil || q.ParamFormat(i) == pgtype.TextFormatCode {
		return string(value), value != nil
	}
	switch oid := t.ParamOIDs[i]; {
	case oid == pgtype.TextOID || oid == pgtype.VarcharOID:
		return string(value), true
	case oid == pgtype.UUIDOID && len(value) == 16:
		return pgtype.UUID{Bytes: [16]byte(value), Valid: true}.String(), true
	}
	n, ok := wholeNumberOf(q, i, t.ParamOIDs[i])
	return strconv.FormatInt(n, 10), ok
}

func wholeNumberOf(q *wire.Query, i int, oid uint32) (n int64, ok bool) {
	kind := slices.Index(integerTypes, oid)
	if kind < 0 {
		return 0, false
	}
	size, value := 2<<kind, q.Params[i]
	if q.ParamFormat(i) == pgtype.TextFormatCode {
		n, err := strconv.ParseInt(string(value), 10, 8*size)
		return n, err == nil
	}
	if len(value) != size {
		return 0, false
	}
	n = int64(int8(value[0]))
	for _, b := range value[1:] {
		n = n<<8 | int64(b)
	}
	return n, true
}

// Values returns several parameters in text format, if Text can give them all.
func (t *Template) Values(q *wire.Query, params []int) (values []string, ok bool) {
	values = make([]string, len(params))
	for i, param := range params {
		if values[i], ok = t.Text(q, param); !ok {
			return nil, false
		}
	}
	return values, true
}

// Inserts says whether one execution of an insert is sure to make the parent with this key.
func (t *Template) Inserts(q *wire.Query, key *catalog.ForeignKey, values []string) bool {
	return slices.ContainsFunc(t.provides, func(p Parent) bool {
		if p.Key != key {
			return false
		}
		own, ok := t.Values(q, p.Params)
		return ok && slices.Equal(own, values)
	})
}

// Distinct says whether two updates of one table, whose Rows differ, are sure to pick different rows.
func Distinct(a *Template, qa *wire.Query, b *Template, qb *wire.Query) bool {
	return a.key == b.key && a.canonical(qa) && b.canonical(qb)
}

var canonicalKeys = map[uint32]*regexp.Regexp{
	pgtype.Int2OID: wholeNumber, pgtype.Int4OID: wholeNumber, pgtype.Int8OID: wholeNumber,
	pgtype.UUIDOID: regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`),
	pgtype.TextOID: anyText, pgtype.VarcharOID: anyText,
}

var wholeNumber, anyText = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`), regexp.MustCompile(`[^ ]$`)

// canonical says whether the key's values are spelt in the only way that Row spells them.
func (t *Template) canonical(q *wire.Query) bool {
	for i, c := range t.key.Columns {
		form := canonicalKeys[c.TypeOID]
		if text, ok := t.Text(q, t.Key[i]); !ok || form == nil || c.Collation != "" || !form.MatchString(text) {
			return false
		}
	}
	return true
}
