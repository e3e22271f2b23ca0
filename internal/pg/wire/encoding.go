package wire

import (
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
)

// SQL is UTF-8 inside cleave, because the parser takes nothing else, and so are names, settings and messages. They are
// converted on their way from and to a connection that has another encoding. A client's own values never are.

// encodings are by PostgreSQL's names.
var encodings = map[string]encoding.Encoding{
	"LATIN1": charmap.ISO8859_1, "LATIN2": charmap.ISO8859_2, "LATIN3": charmap.ISO8859_3, "LATIN4": charmap.ISO8859_4,
	"LATIN5": charmap.ISO8859_9, "LATIN6": charmap.ISO8859_10, "LATIN7": charmap.ISO8859_13, "LATIN8": charmap.ISO8859_14,
	"LATIN9": charmap.ISO8859_15, "LATIN10": charmap.ISO8859_16,
	"ISO_8859_5": charmap.ISO8859_5, "ISO_8859_6": charmap.ISO8859_6, "ISO_8859_7": charmap.ISO8859_7, "ISO_8859_8": charmap.ISO8859_8,
	"KOI8R": charmap.KOI8R, "KOI8U": charmap.KOI8U, "WIN866": charmap.CodePage866, "WIN874": charmap.Windows874,
	"WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251, "WIN1252": charmap.Windows1252, "WIN1253": charmap.Windows1253,
	"WIN1254": charmap.Windows1254, "WIN1255": charmap.Windows1255, "WIN1256": charmap.Windows1256, "WIN1257": charmap.Windows1257,
	"WIN1258": charmap.Windows1258,
	"EUC_JP":  japanese.EUCJP, "EUC_KR": korean.EUCKR, "EUC_CN": simplifiedchinese.GBK,
}

// NeedsConverting says whether text is written otherwise in a client encoding than in UTF-8.
func NeedsConverting(text, name string) bool {
	return name != "UTF8" && name != "SQL_ASCII" && name != "" && strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// Decode turns text in a client encoding into UTF-8, from which Encode gives the same bytes again.
func Decode(text, name string) (string, error) {
	if !NeedsConverting(text, name) {
		if !utf8.ValidString(text) {
			return "", sqlstate.Errorf(sqlstate.InvalidByteSequence, `invalid byte sequence for encoding "UTF8"`)
		}
		return text, nil
	}
	if encodings[name] == nil {
		e := unsupported.Encoding.Errorf("a router reads only ASCII statements in encoding %s", name)
		e.Hint = "Send other text as a parameter, or set client_encoding to UTF8."
		return "", e
	}
	decoded, err := encodings[name].NewDecoder().String(text)
	if again, ok := Encode(decoded, name); err != nil || !ok || again != text {
		return "", sqlstate.Errorf(sqlstate.UntranslatableCharacter, `a character in encoding %q has no equivalent in encoding "UTF8"`, name)
	}
	return decoded, nil
}

// Encode turns UTF-8 into a client encoding, if that has all its characters.
func Encode(text, name string) (_ string, ok bool) {
	if !NeedsConverting(text, name) {
		return text, true
	}
	if encodings[name] == nil {
		return "", false
	}
	encoded, err := encodings[name].NewEncoder().String(text)
	return encoded, err == nil
}

// toUTF8 and fromUTF8 leave as it is what they cannot convert.
func toUTF8(text, name string) string {
	if decoded, err := Decode(text, name); err == nil {
		return decoded
	}
	return text
}

func fromUTF8(text, name string) string {
	if encoded, ok := Encode(text, name); ok {
		return encoded
	}
	return text
}

// convertValues returns a copy of a list of values, converted, unless that would change nothing.
func convertValues(values [][]byte, name string, convert func(text, name string) string) [][]byte {
	if encodings[name] == nil {
		return values
	}
	converted := make([][]byte, len(values))
	for i, value := range values {
		if value != nil {
			converted[i] = append([]byte{}, convert(string(value), name)...)
		}
	}
	return converted
}

// Encoded returns an error or a notice as a client with that encoding must get it.
func Encoded(e *pgconn.PgError, name string) *pgconn.PgError { return convertError(e, name, fromUTF8) }

func convertError(e *pgconn.PgError, name string, convert func(text, name string) string) *pgconn.PgError {
	if encodings[name] == nil {
		return e
	}
	c := *e
	for _, field := range []*string{
		&c.Message, &c.Detail, &c.Hint, &c.InternalQuery, &c.Where, &c.SchemaName, &c.TableName, &c.ColumnName, &c.DataTypeName, &c.ConstraintName,
	} {
		*field = convert(*field, name)
	}
	return &c
}
