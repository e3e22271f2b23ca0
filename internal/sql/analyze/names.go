package analyze

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"cleave/internal/sql/dialect"
)

// The parser takes some words for keywords that are names to an older first store. It is given those in quotes.

// The spaces keep a quoted neighbour apart.
const openName, closeName = ` "`, `" `

// respelling is a text with such names quoted.
type respelling struct {
	sql   string
	names []token // in the original
}

func respell(sql string) respelling {
	if !dialect.Older() {
		return respelling{sql: sql}
	}
	var r respelling
	var text strings.Builder
	copied, previous := 0, ""
	for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
		word := ""
		if t.kind == wordToken {
			word = strings.Map(lowerASCII, sql[t.start:t.end])
		}
		if dialect.IsName(previous, word) {
			text.WriteString(sql[copied:t.start] + openName + word + closeName)
			r.names, copied = append(r.names, t), t.end
		}
		previous = word
	}
	if r.sql = sql; r.names != nil {
		r.sql = text.String() + sql[copied:]
	}
	return r
}

func lowerASCII(c rune) rune {
	if 'A' <= c && c <= 'Z' {
		return c | 0x20
	}
	return c
}

// Respell returns the application's SQL in a form that newer versions read as the first store does.
func Respell(sql string) string { return respell(sql).sql }

// RespellBlock does that to a DO block's code.
func RespellBlock(tree *pg.Node) (changed bool, _ error) {
	source := option(tree.GetDoStmt().GetArgs(), "as").GetArg().GetString_()
	source.Sval = Respell(source.Sval)
	return true, nil
}

// namesSystemUser says whether a newer store would take one of a text's names for that function.
func namesSystemUser(sql string) bool {
	return slices.ContainsFunc(respell(sql).names, func(t token) bool { return strings.EqualFold(sql[t.start:t.end], dialect.SystemUser) })
}

// original turns the place of a token or an end in the respelled text into that in the original.
func (r respelling) original(place int) int {
	const added = len(openName + closeName)
	n := sort.Search(len(r.names), func(i int) bool { return place < r.names[i].end+added*(i+1) })
	if n < len(r.names) {
		return min(place-added*n, r.names[n].start)
	}
	return place - added*n
}

// restore has a tree's locations count in the original.
func (r respelling) restore(tree *pg.ParseResult) {
	if r.names == nil {
		return
	}
	for _, s := range tree.Stmts {
		if start := int(s.StmtLocation); s.StmtLen > 0 {
			s.StmtLen = int32(r.original(start+int(s.StmtLen)) - r.original(start)) //nolint:gosec // it only shrinks
		}
	}
	Walk(tree, func(m proto.Message) bool {
		locations(m, func(field protoreflect.FieldDescriptor, place int) {
			m.ProtoReflect().Set(field, protoreflect.ValueOfInt32(int32(r.original(place)))) //nolint:gosec // likewise
		})
		return true
	})
}

// locations calls visit for each place in the text that a message records, other than 0.
func locations(m proto.Message, visit func(field protoreflect.FieldDescriptor, place int)) {
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if field.Kind() == protoreflect.Int32Kind && strings.HasSuffix(string(field.Name()), "location") {
			visit(field, int(v.Int()))
		}
		return true
	})
}

// restoreError has a syntax error speak of the original. Its position counts characters, from 1.
func (r respelling) restoreError(original string, e *pgconn.PgError) {
	if r.names == nil || e.Position == 0 {
		return
	}
	place := len(r.sql)
	for n, i := int32(1), 0; i < len(r.sql); n++ {
		if n == e.Position {
			place = i
			break
		}
		_, size := utf8.DecodeRuneInString(r.sql[i:])
		i += size
	}
	e.Position -= int32(place - r.original(place)) //nolint:gosec // all that was added is ASCII
	if i := slices.IndexFunc(r.names, func(t token) bool { return t.start == r.original(place) }); i >= 0 {
		word := original[r.names[i].start:r.names[i].end]
		e.Message = strings.Replace(e.Message, `"`+strings.ToLower(word)+`"`, word, 1)
	}
}
