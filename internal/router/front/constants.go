package front

import (
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/txtime"
	"cleave/internal/store/pool"
)

// PostgreSQL reads a prepared statement's constants once, but a store reads them whenever it parses the text. So once
// the session has changed how times are read, the router writes them out in a form that all settings read alike.

var (
	mayBeTime = regexp.MustCompile(`(?i)\d[-/.:]\d|\d{4}|\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W+\d|^\s*-\s*\d.*\s`)
	// signedInterval matches the only intervals whose meaning depends on IntervalStyle.
	signedInterval = regexp.MustCompile(`^\s*-.*\s`)
)

func (s *session) mayMisread(st *statement) bool {
	return st.reading != (state.TimeReading{}) && st.reading != s.Env.Reading
}

// keepConstants comes before a statement is used.
func (s *session) keepConstants(st *statement) error {
	if !s.mayMisread(st) {
		return nil
	}
	tree, err := st.Tree()
	if err != nil {
		return err
	}
	constants, readings, err := s.timeConstants(st, tree)
	if err == nil && constants != nil {
		err = s.spellConstants(st, tree, constants, readings)
	}
	if err == nil {
		st.reading = state.TimeReading{}
	}
	return err
}

// timeConstants asks a store for the types of the constants that look like times. It returns those that are, each with a
// query that prints it.
func (s *session) timeConstants(st *statement, tree *pg.Node) (constants []*pg.Node, readings []wire.Query, _ error) {
	next := max(st.Params, len(st.oids))
	r := &state.Request{Statement: st.Statement, Query: wire.Query{ParamOIDs: st.oids}}
	textOf := func(n *pg.Node) string { return n.GetAConst().GetSval().GetSval() }
	candidates := slices.DeleteFunc(analyze.Find[*pg.Node](tree), func(n *pg.Node) bool {
		return !mayBeTime.MatchString(textOf(n)) || analyze.HasTimeWord(textOf(n))
	})
	for _, n := range candidates {
		text := textOf(n)
		types, err := s.typesWithParameter(r, tree, next+1, n)
		if err == nil && types == nil { // GROUP BY and its like want an expression repeated exactly
			alike := slices.DeleteFunc(slices.Clone(candidates), func(other *pg.Node) bool { return textOf(other) != text })
			types, err = s.typesWithParameter(r, tree, next+1, alike...)
		}
		if err == nil && types == nil && slices.Contains(txtime.CastToTime(tree), n) {
			err = wire.ErrResultType // on which drivers prepare it again
		}
		if err != nil {
			return nil, nil, err
		}
		if next < len(types) && (clock.IsTimeType(r, types[next]) || types[next] == pgtype.IntervalOID && signedInterval.MatchString(text)) {
			q := wire.Text(`SELECT cleave.exact_text($1)`, text)
			q.ParamOIDs = types[next : next+1]
			constants, readings = append(constants, n), append(readings, q)
		}
	}
	return constants, readings, nil
}

// typesWithParameter describes a statement with one more parameter in place of some constants. It returns nil if that is at fault.
func (s *session) typesWithParameter(r *state.Request, tree *pg.Node, number int, constants ...*pg.Node) ([]uint32, error) {
	for _, n := range constants {
		constant := n.Node
		defer func() { n.Node = constant }()
		n.Node = pg.MakeParamRefNode(int32(number), 0).Node
	}
	sql, err := analyze.Print(tree)
	if err != nil {
		return nil, err
	}
	s.BeginImplicit()
	return s.Clock.ParameterTypes(r, sql)
}

func (s *session) spellConstants(st *statement, tree *pg.Node, constants []*pg.Node, readings []wire.Query) error {
	then := pool.Assignments(map[string]string{
		"timezone": st.reading.Zone, "timezone_abbreviations": st.reading.Abbreviations,
		"datestyle": st.reading.DateStyle, "intervalstyle": st.reading.IntervalStyle,
	}, true)
	err := s.Tx.Aside(s.Tracker.AnyStore(), s.Login, s.Settings, func(conn *pool.Conn) error {
		results, err := conn.Exec(s.Life, slices.Concat(wire.Ignored(then...), readings)...)
		if err != nil {
			return err
		}
		for i, n := range constants {
			n.GetAConst().GetSval().Sval = string(results[i].Rows[0][0])
		}
		return nil
	})
	if err != nil {
		return err
	}
	text, err := analyze.Print(tree)
	if err != nil {
		return err
	}
	st.text, st.analyzer = text, nil
	s.adoptDescription(st, st.description)
	return s.plan(st)
}
