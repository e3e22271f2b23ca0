package front

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/oidmap"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// PREPARE makes the same kind of statement as the protocol's Parse, so no store's connection keeps anything of it.

func (s *session) prepare(r *state.Request) (string, error) {
	if s.statements[r.Name] != nil {
		return "", sqlstate.Errorf(sqlstate.DuplicateStatement, "prepared statement %q already exists", r.Name)
	}
	st := &statement{name: r.Name, text: preparedText(r.SQL), fromSQL: true}
	// A store checks the client's own statement, and says which types its parameters have.
	name := pgx.Identifier{r.Name}.Sanitize()
	p := s.Tx.Participant(s.Stores.First())
	if !r.Unknown && !p.Begun() && !s.Tx.KeepsSnapshot() {
		p = s.Tx.Participant(s.Tracker.AnyStore())
	}
	if err := s.plan(st); err != nil {
		return "", err
	}
	p, results, err := s.execOrConsult(s.withOtherOwners(p, st), r.Plain(),
		wire.Text(`SELECT t::oid, pg_catalog.format_type(t, -1) FROM pg_catalog.pg_prepared_statements,
			pg_catalog.unnest(parameter_types) t WHERE name = $1`, r.Name),
		wire.Query{SQL: "DEALLOCATE " + name, Once: true})
	if err != nil {
		if len(results) > 0 {
			p.Conn().Close() // it has the statement still
		}
		return "", err
	}
	known := new(oidmap.Map)
	if p.Store.Index != 0 {
		if known, err = s.OIDs.Get(s.Tx.Context(), p.Store, s.Tx.SchemaStamp()); err != nil {
			return "", err
		}
	}
	for _, row := range results[1].Rows {
		oid, _ := strconv.ParseUint(string(row[0]), 10, 32)
		st.oids, st.types = append(st.oids, known.ToFirst(uint32(oid))), append(st.types, string(row[1]))
	}
	if err := s.describeStatement(st); err != nil {
		return "", err
	}
	return "PREPARE", s.keep(st, r.SQL)
}

// execOrConsult returns the participant that has answered. The locks of placeholders must not last; see txn.Tx.Consult.
func (s *session) execOrConsult(all []*txn.Participant, queries ...wire.Query) (p *txn.Participant, results []wire.Result, err error) {
	if p = all[0]; len(all) == 1 {
		results, err = s.Tx.Exec(p, queries...)
		return p, results, err
	}
	return s.Tx.ConsultWith(all, queries)
}

// preparedText returns the statement inside a PREPARE, which the parser has accepted.
func preparedText(sql string) string {
	scanned, _ := pg.Scan(sql)
	tokens := scanned.GetTokens()
	return sql[tokens[slices.IndexFunc(tokens, func(t *pg.ScanToken) bool { return t.Token == pg.Token_AS })].End:]
}

// expandExecute turns EXECUTE and EXPLAIN EXECUTE into the prepared statement and its parameters. Parse may have prepared another
// EXECUTE, which in a store would name one of the pooled connection's statements.
func (s *session) expandExecute(r *state.Request) error {
	for range maxNesting {
		if err := s.expandOnce(r); err != nil {
			return err
		}
		if err := refusePrivate(r); err != nil || !state.Executes(r.Plan) {
			return err
		}
	}
	return analyze.ErrStackDepth
}

func (s *session) expandOnce(r *state.Request) error {
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	call := tree
	if tree.GetExplainStmt() != nil {
		call = tree.GetExplainStmt().GetQuery()
	}
	if call.GetExecuteStmt() == nil {
		return unsupported.CreateAs.Errorf("a router cannot create a table from a prepared statement; use its query")
	}
	st, err := s.statement([]byte(r.Name))
	if err != nil {
		return cmp.Or(s.snapshotForUtility(r), err)
	}
	if err := s.revalidate(st); err != nil {
		return err
	}
	params, err := s.evaluateArguments(st, call.GetExecuteStmt().GetParams())
	if err != nil {
		return err
	}
	st.runs++
	sql, promise := st.text, st.promise
	if call != tree {
		inner, err := st.Tree()
		if err != nil {
			return err
		}
		call.Node, promise = inner.GetNode(), nil
		if sql, err = analyze.Print(tree); err != nil {
			return err
		}
	}
	return s.Rewrite(r, wire.Query{
		SQL: sql, ParamOIDs: st.oids, Params: params, ResultFormats: r.Query.ResultFormats,
		Promise: promise, Once: !st.mayStayPrepared() || s.HasOwnSchema(),
	})
}

func (s *session) evaluateArguments(st *statement, arguments []*pg.Node) ([][]byte, error) {
	if st.types == nil && st.Plan != nil && st.Params > 0 {
		return nil, unsupported.Argument.Errorf("EXECUTE through a router takes parameters only for a statement made by PREPARE")
	}
	if len(st.types) == 0 {
		return nil, nil
	}
	if len(arguments) != len(st.types) {
		return nil, sqlstate.Errorf(sqlstate.SyntaxError, "wrong number of parameters for prepared statement %q", st.name)
	}
	var texts, columns []string
	for i, argument := range arguments {
		text, err := analyze.PrintExpression(argument)
		if err != nil {
			return nil, err
		}
		texts, columns = append(texts, text), append(columns, fmt.Sprintf("cleave.checked_text($%d, cleave.misprints(pg_catalog.pg_typeof($%[1]d)))", i+1))
	}
	// A store's own EXECUTE converts the arguments as the client's would.
	list := strings.Join(texts, ", ")
	p, err := s.executor.Evaluator(&state.Request{Query: wire.Query{SQL: "SELECT " + list}})
	if err != nil {
		return nil, err
	}
	const name = "cleave.arguments"
	results, err := s.Tx.Exec(p,
		wire.Query{SQL: `PREPARE "` + name + `" (` + strings.Join(st.types, ", ") + `) AS SELECT ` + strings.Join(columns, ", "), Once: true},
		wire.Query{SQL: `EXECUTE "` + name + `" (` + list + `)`, Once: true},
		wire.Query{SQL: `DEALLOCATE "` + name + `"`, Once: true})
	if err != nil {
		if p.Conn() != nil {
			p.Conn().Deallocate(name)
		}
		return nil, err
	}
	return results[1].Rows[0], nil
}

// describeExecute describes the rows of the statement that an EXECUTE comes to. As in PostgreSQL, it has none if that is missing.
func (s *session) describeExecute(st *statement, d *state.Description) (*state.Description, error) {
	for range maxNesting {
		if st = s.statements[st.Name]; st == nil {
			break
		}
		if err := s.plan(st); err != nil {
			return nil, err
		}
		if st.Plan == nil || st.Kind != analyze.Execute {
			if err := s.describeStatement(st); err != nil {
				return nil, err
			}
			d.Rows = st.description.Rows
			break
		}
	}
	return d, nil
}
