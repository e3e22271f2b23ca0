package front

import (
	"math/bits"
	"sync"

	"cleave/internal/router/exec"
	"cleave/internal/router/keys"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// plan is what the router does around every statement of one shape. It is worked out once for each catalog and search_path,
// and kept with the shape's analysis.
type plan struct {
	steps    stepSet // that the shape may need
	mayBeHot bool    // it may use a hot row, or disturb those who have deferred a write
	unnamed  unnamedUses

	judge sync.Once
	plain *exec.Plain
}

// plainSteps do nothing for a statement that is a whole transaction in one store, and whose plan is otherwise plain.
var plainSteps = stepsWhere(func(st step) bool { return st.name == "time" })

// plainOf returns nil for a shape that needs the general program.
func (p *plan) plainOf(st analyze.Statement, c *catalog.Catalog) *exec.Plain {
	p.judge.Do(func() {
		if plain := strategy.PlainOf(st, c); plain != nil && p.steps&^plainSteps == 0 {
			p.plain = &exec.Plain{Plain: plain}
		}
	})
	return p.plain
}

// stepSet has a bit for each place in steps.
type stepSet uint64

// A step comes before a statement runs. It rewrites one that asks for what the session has and a pooled connection lacks,
// or refuses it.
type step struct {
	name string
	// concerns is false for a shape that never needs the step. If it is nil, the shape does not tell: the step is for every
	// statement of a session that has objects of its own.
	concerns func(*analyze.Plan) bool
	run      func(*session, *state.Request) error
}

// steps are in the order in which they run. One that rewrites a statement changes which of the later ones it needs.
var steps = []step{
	{"execute", state.Executes, (*session).expandExecute},
	{"keywords", func(p *analyze.Plan) bool { return p.State.Respell }, (*session).quoteNames},
	{"unlock all", state.UnlocksAll, (*session).SpareUnlocking},
	{"name sequences", isOpaque, func(s *session, r *state.Request) error { return s.Sequences.NameSequences(r) }},
	{"currval", func(p *analyze.Plan) bool { return p.LastValue && p.Kind != analyze.DDL && p.Kind != analyze.Prepare },
		func(s *session, r *state.Request) error { return s.Sequences.SupplySequences(r) }},
	{"own schema", nil, func(s *session, r *state.Request) error { return s.DDL.Replan(r) }},
	{"caught currval", func(p *analyze.Plan) bool { return p.LastValue || p.Opaque },
		func(s *session, r *state.Request) error { return s.Sequences.GuardRecalls(r) }},
	{"cursors", usesCursor, (*session).followCursors},
	{"read settings", readsSettings, func(s *session, r *state.Request) error { return s.Keeper.RefuseMissedSettings(r) }},
	{"resets", mayReset, func(s *session, r *state.Request) error { return s.Keeper.RefuseLateResets(r) }},
	{"hidden locks", func(p *analyze.Plan) bool { return p.State.FreeSQL || p.Commits || p.State.Cascades != nil },
		func(s *session, r *state.Request) error { return s.executor.RefuseHiddenLocks(r) }},
	{"timing", keys.MayConcernTiming, func(s *session, r *state.Request) error { return s.Keys.FollowTiming(r) }},
	{"hidden roles", func(p *analyze.Plan) bool { return p.State.FreeSQL || p.State.QuotesRoles || p.State.MakesUnseen },
		func(s *session, r *state.Request) error { return s.DDL.RefuseCommittedRoles(r) }},
	{"unseen temporary", nil, (*session).RefuseUnseenTemporary},
	{"temporary elsewhere", nil, (*session).RefuseTemporaryElsewhere},
	{"temporary setters", func(p *analyze.Plan) bool { return p.Kind == analyze.DDL }, (*session).RefuseTemporarySetters},
	{"unseen statements", func(p *analyze.Plan) bool { return p.State.FreeSQL || p.State.Statements != nil }, (*session).refuseUnseenStatement},
	{"unseen cursors", func(p *analyze.Plan) bool { return p.State.TakesCursor || p.State.CursorNames != nil }, (*session).refuseUnseenCursor},
	{"decoys", func(p *analyze.Plan) bool { return p.State.FreeSQL }, (*session).listDecoys},
	{"weak reset", mayReset, func(s *session, r *state.Request) error { return s.Keeper.RefuseWeakReset(r) }},
	{"computed names", func(p *analyze.Plan) bool { return p.State.ComputesSetting }, (*session).noteComputedNames},
	{"address", mayAskClient, (*session).supplyAddress},
	{"process id", func(p *analyze.Plan) bool { return p.BackendPID || p.Opaque }, (*session).SupplyPID},
	{"own types", nil, (*session).MapOwnTypes},
	{"time", func(p *analyze.Plan) bool { return !isControl(p) }, func(s *session, r *state.Request) error { return s.Clock.ShareTime(r) }},
	{"xmin", func(p *analyze.Plan) bool {
		return p.State.ShowsID || p.State.Xmin != nil || p.State.IDsOf != nil || p.Opaque
	},
		func(s *session, r *state.Request) error { return s.executor.GuardXmin(r) }},
	{"numbers", usesNumbers, func(s *session, r *state.Request) error { return s.executor.TranslateOIDs(r) }},
	{"channels", func(p *analyze.Plan) bool { return p.State.ListsChannels }, (*session).supplyChannels},
	{"facts", func(p *analyze.Plan) bool {
		return p.State.Facts || p.State.HiddenFact != "" || p.State.HidesSource || p.State.PassesText
	}, (*session).supplyFacts},
	{"pages", func(p *analyze.Plan) bool { return p.State.UsesPages || p.State.HiddenPages != "" }, (*session).refuseStrayPages},
	{"binary copy", func(p *analyze.Plan) bool { return p.Kind == analyze.CopyOut }, (*session).describeCopy},
	{"seed", func(p *analyze.Plan) bool { return p.State.Random }, (*session).FollowSeed},
	{"notifications", mayNotify, (*session).placeNotifications},
	{"shadows", nil, func(s *session, r *state.Request) error {
		if isControl(r.Plan) {
			return nil
		}
		return s.RefuseShadows(r)
	}},
}

// forOwnObjects are the steps whose need the shape does not tell.
var forOwnObjects = stepsWhere(func(st step) bool { return st.concerns == nil })

func stepsWhere(chosen func(step) bool) (set stepSet) {
	for i, st := range steps {
		if chosen(st) {
			set |= 1 << i
		}
	}
	return set
}

func planOf(p *analyze.Plan) *plan {
	known, ok := p.StepMemo.Load().(*plan)
	if !ok {
		known = &plan{
			steps:    stepsWhere(func(st step) bool { return st.concerns != nil && st.concerns(p) }),
			mayBeHot: p.Kind != analyze.Select || !strategy.OnlyReads(p),
		}
		p.StepMemo.Store(known)
	}
	return known
}

// takeSteps runs those that a statement needs.
func (s *session) takeSteps(r *state.Request) error {
	var ofSession stepSet
	if s.HasOwnObjects() {
		ofSession = forOwnObjects
	}
	for next := 0; ; next++ {
		left := (planOf(r.Plan).steps | ofSession) >> next
		if left == 0 {
			return nil
		}
		next += bits.TrailingZeros64(uint64(left))
		if err := steps[next].run(s, r); err != nil {
			return err
		}
	}
}

func isOpaque(p *analyze.Plan) bool { return p.Opaque }

func isControl(p *analyze.Plan) bool { return analyze.Begin <= p.Kind && p.Kind <= analyze.RollbackTo }

func usesCursor(p *analyze.Plan) bool {
	return p.State.TakesCursor || p.State.ListsCursors || p.Name != "" && (p.Kind == analyze.Update || p.Kind == analyze.Delete)
}

func readsSettings(p *analyze.Plan) bool {
	return p.State.AsksSetting || p.State.FreeSQL || p.State.ComputesRead || p.State.ReadsSettings != nil
}

func mayReset(p *analyze.Plan) bool {
	return p.State.FreeSQL || p.State.SetsSetting || p.State.ResetNames != nil
}

// mayAskClient includes the statements that run the code of earlier ones.
func mayAskClient(p *analyze.Plan) bool {
	k := p.Kind
	return p.State.AsksAddress || p.State.AsksQuery || p.Opaque || k == analyze.DDL || k == analyze.Commit || k == analyze.SetConstraints || k == analyze.Fetch
}

func usesNumbers(p *analyze.Plan) bool {
	l := &p.State
	return l.OIDs || l.TableOID || l.ReadsCatalog || l.FirstOnly != "" || l.NamesDatabase || l.KeysByPID || l.RowPlace
}

// quoteNames keeps a newer store than the first from taking them for keywords.
func (s *session) quoteNames(r *state.Request) error {
	if len(s.Tx.View.Seeded) < 2 {
		return nil
	}
	if r.Kind == analyze.Do {
		return s.RewriteTree(r, analyze.RespellBlock)
	}
	q := r.Query
	q.SQL = analyze.Respell(q.SQL)
	return s.Rewrite(r, q)
}

func (s *session) noteComputedNames(r *state.Request) error {
	if !state.RunsQuery(r) || r.Kind == analyze.DDL {
		return nil
	}
	return s.RewriteTree(r, settings.NoteComputedNames)
}
