package strategy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

type relations = []*catalog.Relation

// Orders is crossed, and the parent of lines.
func TestChoose(t *testing.T) {
	cat, err := catalog.Decode([]byte(`{"relations": [{"oid": 1, "qualified": "orders"}, {"oid": 2, "qualified": "lines"}]}`), nil)
	require.NoError(t, err)
	orders, lines := cat.Relation(1), cat.Relation(2)
	lines.ForeignKeys = []*catalog.ForeignKey{{Child: lines, Parent: orders}}
	state := &store.State{Marks: store.Marks{orders.Qualified: {"inventory"}}}

	type fact func(*Statement)
	kind := func(k analyze.Kind) fact { return func(s *Statement) { s.Kind = k } }
	read := func(table *catalog.Relation) fact {
		return func(s *Statement) { s.Kind, s.Reads = analyze.Select, relations{table} }
	}
	declined := func(try Strategy) fact { return func(s *Statement) { s.Declined = try } }
	var (
		insert fact = func(s *Statement) {
			s.Kind, s.Writes, s.MayWrite, s.Blind = analyze.Insert, relations{lines}, true, true
		}
		unrouted fact = func(s *Statement) { s.Stores = 0 }
		spread   fact = func(s *Statement) { s.Stores = 2 }
		lone     fact = func(s *Statement) { s.Alone = true }
		followed fact = func(s *Statement) { s.Followed = true }
		ownOrder fact = func(s *Statement) { s.Home.Begun, s.Home.Wrote = true, []string{orders.Qualified} }
		rule     fact = func(s *Statement) { s.Simple, s.RuleSelects = true, true }
		commits  fact = func(s *Statement) { s.Commits = true }
	)
	for name, c := range map[string]struct {
		facts []fact
		want  Strategy
		why   string // is in the reason
	}{
		"COMMIT":                   {[]fact{unrouted, kind(analyze.Commit)}, Own, ""},
		"SET":                      {[]fact{unrouted, kind(analyze.Set)}, Setting, ""},
		"DDL":                      {[]fact{unrouted, kind(analyze.DDL)}, DDL, ""},
		"VACUUM":                   {[]fact{unrouted, kind(analyze.Maintenance)}, Maintenance, ""},
		"DECLARE":                  {[]fact{unrouted, kind(analyze.Declare)}, Declare, ""},
		"FETCH":                    {[]fact{unrouted, kind(analyze.Fetch)}, Cursor, ""},
		"PREPARE TRANSACTION":      {[]fact{unrouted, kind(analyze.TwoPhase)}, Refused, "PREPARE TRANSACTION"},
		"LISTEN in a function":     {[]fact{unrouted, func(s *Statement) { s.HiddenListen = true }}, Refused, "LISTEN"},
		"a procedure that relaxes": {[]fact{unrouted, lone, commits, func(s *Statement) { s.Settings = []string{"synchronous_commit"} }}, Refused, "synchronous_commit"},
		"hidden DDL, unsplit":      {[]fact{unrouted, func(s *Statement) { s.HiddenDDL = true }}, Routed, ""},
		"hidden DDL, split":        {[]fact{unrouted, func(s *Statement) { s.HiddenDDL, s.Split = true, true }}, HiddenDDL, ""},
		"a write":                  {[]fact{unrouted, insert}, Routed, ""},
		"a write with more":        {[]fact{unrouted, insert, followed}, PipelinedWrites, ""},
		"which cannot go along":    {[]fact{unrouted, insert, followed, declined(PipelinedWrites)}, Routed, ""},
		"after a deferred one":     {[]fact{unrouted, insert, followed, func(s *Statement) { s.Deferring = true }}, Routed, ""},
		"that notifies":            {[]fact{unrouted, insert, followed, func(s *Statement) { s.Notifies = true }}, Routed, ""},
		"that calls nextval":       {[]fact{unrouted, insert, followed, func(s *Statement) { s.State.Nextval = true }}, PipelinedWrites, ""},
		"that calls setval":        {[]fact{unrouted, insert, followed, func(s *Statement) { s.State.SetsSequences = true }}, Routed, ""},
		"a join":                   {[]fact{spread, read(orders)}, Across, ""},
		"LOCK across":              {[]fact{spread, kind(analyze.Lock)}, LockAcross, ""},
		"TRUNCATE across":          {[]fact{spread, kind(analyze.Truncate)}, TruncateAcross, ""},
		"a rule's rows across":     {[]fact{spread, insert, rule}, Refused, "rule"},
		"a rule's rows":            {[]fact{insert, rule, lone}, Simple, ""},
		"a line of its own order":  {[]fact{insert, ownOrder}, Ahead, ""},
		"a line of another's":      {[]fact{insert, func(s *Statement) { s.Home.Begun = true }}, Inside, "other statements"},
		"one line too many":        {[]fact{insert, ownOrder, func(s *Statement) { s.Home.Savepoints = maxAhead }}, Inside, ""},
		"a line that sets a GUC":   {[]fact{insert, ownOrder, func(s *Statement) { s.SessionState = true }}, Inside, ""},
		"a read with more":         {[]fact{read(orders), followed}, PipelinedReads, ""},
		"which cannot follow":      {[]fact{read(orders), followed, declined(PipelinedReads)}, Optimistic, ""},
		"after a deferred update":  {[]fact{read(lines), followed, func(s *Statement) { s.Deferring = true }}, Inside, ""},
		"under a time limit":       {[]fact{read(lines), followed, func(s *Statement) { s.Timed = true }}, Inside, ""},
		"a crossed table":          {[]fact{read(orders), lone}, Optimistic, ""},
		"whose row is busy":        {[]fact{read(orders), lone, declined(Optimistic)}, Listed, ""},
		"behind its listing":       {[]fact{read(orders), lone, declined(Listed)}, Alone, ""},
		"under REPEATABLE READ":    {[]fact{read(orders), func(s *Statement) { s.KeepsSnapshot = true }}, Inside, ""},
		"FOR UPDATE":               {[]fact{read(orders), followed, func(s *Statement) { s.Locks = s.Reads }}, Inside, ""},
		"with an advisory lock":    {[]fact{read(orders), lone, func(s *Statement) { s.Advisory = true }}, Inside, ""},
		"a table that is not":      {[]fact{read(lines), lone}, Alone, ""},
		"a lone write":             {[]fact{insert, lone}, Inside, "step of its own"},
		"a read seen to write":     {[]fact{read(lines), lone, func(s *Statement) { s.SeenToWrite.Store(true) }}, Inside, ""},
		"that calls setval alone":  {[]fact{read(lines), lone, func(s *Statement) { s.State.SetsSequences = true }}, Inside, ""},
		"of a temporary view":      {[]fact{read(lines), lone, func(s *Statement) { s.Unknown = true }}, Inside, ""},
		"a procedure that commits": {[]fact{insert, lone, commits}, SelfCommitting, ""},
		"with a key trigger":       {[]fact{insert, lone, commits, func(s *Statement) { s.Notes = true }}, Inside, "foreign keys"},
		"planned before a change":  {[]fact{insert, lone, commits, func(s *Statement) { s.Writes = relations{{OID: 2, Root: lines}} }}, Inside, "foreign keys"},
		"a read under a lock":      {[]fact{read(lines), lone, func(s *Statement) { s.Pinned = true }}, Alone, ""},
		"a trait on no list":       {[]fact{read(lines), lone, func(s *Statement) { s.Chain = true }}, Inside, ""},
	} {
		s := Statement{Plan: &analyze.Plan{}, Session: Session{Catalog: cat}, Stores: 1, Home: Home{State: state}}
		for _, apply := range c.facts {
			apply(&s)
		}
		got, why := Choose(&s)
		assert.Equal(t, c.want.String(), got.String(), "%s: %s", name, why)
		assert.NotEmpty(t, why, name)
		assert.Contains(t, why, c.why, name)
	}
}

func TestTransparent(t *testing.T) {
	assert.True(t, Transparent(&analyze.Plan{Kind: analyze.Update, MayWrite: true, Notes: true}))
	assert.True(t, Transparent(&analyze.Plan{Kind: analyze.Notify, Name: "channel", Notifies: true}))
	assert.False(t, Transparent(&analyze.Plan{Kind: analyze.Update, Name: "cursor", MayWrite: true}))
	assert.False(t, Transparent(&analyze.Plan{Kind: analyze.Select, Opaque: true}))
	assert.False(t, Transparent(&analyze.Plan{Kind: analyze.Call}))
}
