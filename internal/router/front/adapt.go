package front

import (
	"cmp"

	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// adapt rewrites a statement that asks for what the session has and a pooled connection lacks.
func (s *session) adapt(r *state.Request) error {
	if state.Executes(r.Plan) {
		if err := s.expandExecute(r); err != nil {
			return err
		}
	}
	if err := s.Sequences.NameSequences(r); err != nil {
		return err
	}
	if r.LastValue && r.Kind != analyze.DDL && r.Kind != analyze.Prepare {
		if err := s.Sequences.SupplySequences(r); err != nil {
			return err
		}
	}
	if err := s.DDL.Replan(r); err != nil {
		return err
	}
	if err := cmp.Or(s.Sequences.GuardRecalls(r), s.followCursors(r), s.Keeper.RefuseMissedSettings(r), s.Keeper.RefuseLateResets(r),
		s.executor.RefuseHiddenLocks(r), s.DDL.RefuseCommittedRoles(r), s.RefuseLentPID(r), s.RefuseUnseenTemporary(r), s.RefuseTemporaryElsewhere(r),
		s.RefuseTemporarySetters(r),
		s.refuseUnseenStatement(r), s.refuseUnseenCursor(r), s.listDecoys(r), s.Keeper.RefuseWeakReset(r)); err != nil {
		return err
	}
	if r.State.ComputesSetting && state.RunsQuery(r) && r.Kind != analyze.DDL {
		if err := s.RewriteTree(r, settings.NoteComputedNames); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.supplyAddress(r), s.SupplyPID(r), s.MapOwnTypes(r)); err != nil {
		return err
	}
	if err := s.Clock.ShareTime(r); err != nil {
		return err
	}
	if err := s.executor.TranslateOIDs(r); err != nil {
		return err
	}
	if err := s.executor.KeepIDFromXmin(r); err != nil {
		return err
	}
	if err := s.supplyFacts(r); err != nil {
		return err
	}
	return cmp.Or(s.describeCopy(r), s.FollowSeed(r))
}
