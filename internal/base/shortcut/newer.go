package shortcut

// Newer has the shortcuts that the routers of format.ServesFrom lack. Sessions go without them while such routers may be at work,
// because a shortcut can rest on what every other router does.
const Newer = All &^ (PlainProgram | KeptPlans | PipelinedReads | PipelinedWrites | SharedReads | OptimisticReads | ListedReads | InsertsAhead |
	UpdatesAhead | OptimisticJoins | Tallies | SharedJoins | SharedCuts | GuessedCounts | StraightTriggers | LocalSettings | Deferral |
	CopiedRehearsals | Branches | Guests | InsertsWithCommit | ReadsWithFlush)
