package ddl

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// hiddenDDL is a row of cleave.hidden_ddl: a command that a function or an event trigger has run in one store.
type hiddenDDL struct{ command, object, stack, actor string }

// referenceWrite is the command of a write to the table whose rows every store has.
const referenceWrite = "WRITE"

var endOfStatement = regexp.MustCompile(`"(\n(PL/|SQL (function|statement|expression) )|$)`)

// statements returns those of the string that the command was in, which the call stack quotes as it stands.
func (h hiddenDDL) statements() (texts []string) {
	quoted, ok := strings.CutPrefix(h.stack, `SQL statement "`)
	if !ok {
		return nil
	}
	for _, end := range endOfStatement.FindAllStringIndex(quoted, -1) {
		sql := quoted[:end[0]]
		trees, err := analyze.Parse(sql)
		if err != nil {
			continue
		}
		for _, t := range trees {
			text := sql[t.StmtLocation:]
			if t.StmtLen > 0 {
				text = text[:t.StmtLen]
			}
			texts = append(texts, text)
		}
		break
	}
	return texts
}

// circumstances is what a hiddenDDL's actor has.
type circumstances struct {
	Role     string
	Settings map[string]string
	Turn     int // how many commands of its string came before it, in this run and earlier ones
}

func (h hiddenDDL) circumstances() (c circumstances) {
	_ = json.Unmarshal([]byte(h.actor), &c) // it was of type jsonb
	return c
}

// statement returns the text of the command. Each DDL statement of a string takes a turn, even if it changes nothing.
func (h hiddenDDL) statement(analyzer *analyze.Cache) (*state.Request, error) {
	texts := h.statements()
	if texts == nil {
		return nil, h.refuse(unsupported.UnknownText, "only PL/pgSQL tells its text")
	}
	var turns []*state.Request
	for _, text := range texts {
		found, err := analyzer.Get(text, h.path())
		if err != nil {
			return nil, err
		}
		r := &state.Request{Statement: found[0], Query: wire.Query{SQL: text, Once: true}}
		tree, _ := r.Tree() // it has been parsed before
		switch {
		case r.Kind == analyze.Set || r.Temp:
			return nil, h.refuse(unsupported.UnknownText, "it is in one string with a setting or a temporary object")
		case r.Kind == analyze.DDL && !firesEventTriggers(tree):
			return nil, h.refuse(unsupported.UnknownText, "it is in one string with DDL on a role, a database or an event trigger")
		case r.Kind == analyze.DDL:
			turns = append(turns, r)
		}
	}
	if len(turns) == 0 {
		return nil, h.refuse(unsupported.UnknownText, "it matches no statement of its string")
	}
	return turns[uint(h.circumstances().Turn)%uint(len(turns))], nil
}

// path returns the search_path that the command ran under.
func (h hiddenDDL) path() []string {
	actor := h.circumstances()
	path := catalog.SplitPath(actor.Settings["search_path"])
	if i := slices.Index(path, "$user"); i >= 0 {
		path[i] = actor.Role
	}
	return path
}

func (h hiddenDDL) refuse(kind unsupported.Kind, why string) *pgconn.PgError {
	e := kind.Errorf("a function's %s of %s cannot be repeated in the other stores: %s", h.command, h.object, why)
	e.Hint = "Send it as a statement of its own."
	return e
}
