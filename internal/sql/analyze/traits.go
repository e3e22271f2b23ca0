package analyze

// Traits is a set of things that a statement may do besides reading and writing its tables' rows. A shortcut lists those
// that it is right for, so that a new trait stays off every shortcut until someone has thought about it.
type Traits uint64

// Each trait stands for the field of Plan that has its name: a flag that is set, or a list that is not empty.
const (
	Named Traits = 1 << iota
	Local
	Chain
	Hold
	Locks
	Sequences
	Disturbs
	Settings
	Opaque
	MayWrite
	Blind
	Notes
	Catches
	HiddenTiming
	SessionState
	Temp
	HiddenDDL
	HiddenLock
	HiddenListen
	Advisory
	SessionLock
	Notifies
	LastValue
	SystemCatalog
	SequenceList
	SequenceScan
	Unknown
	Private
	NoTransaction
	Commits
	LargeObjects
	TriggerDepth
	RuleSelects
	BackendPID
	TimeInText
	TimeInDefaults
	TimeStored
	TimeSpells
	TimeInKeyword
	TimeInBlock
	TimeOfStatement
	TimeOwn
	TimeInWords
	TimeCascades
	TimeParses
	TimeClock
	Consults
	SeenToWrite
	DiffsView
	Handed
	Outside
)

func (t Traits) when(present bool) Traits {
	if present {
		return t
	}
	return 0
}

// Traits leaves out State, which State.Any covers.
func (p *Plan) Traits() Traits {
	return Named.when(p.Name != "") | Local.when(p.Local) | Chain.when(p.Chain) | Hold.when(p.Hold) |
		Locks.when(len(p.Locks) > 0) | Sequences.when(len(p.Sequences) > 0) | Disturbs.when(len(p.Disturbs) > 0) | Settings.when(len(p.Settings) > 0) |
		Opaque.when(p.Opaque) | MayWrite.when(p.MayWrite) | Blind.when(p.Blind) | Notes.when(p.Notes) | Catches.when(p.Catches) |
		HiddenTiming.when(p.HiddenTiming) | SessionState.when(p.SessionState) | Temp.when(p.Temp) |
		HiddenDDL.when(p.HiddenDDL) | HiddenLock.when(p.HiddenLock) | HiddenListen.when(p.HiddenListen) |
		Advisory.when(p.Advisory) | SessionLock.when(p.SessionLock) | Notifies.when(p.Notifies) | LastValue.when(p.LastValue) |
		SystemCatalog.when(p.SystemCatalog) | SequenceList.when(p.SequenceList) | SequenceScan.when(p.SequenceScan) | Unknown.when(p.Unknown) | Private.when(p.Private) |
		NoTransaction.when(p.NoTransaction) | Commits.when(p.Commits) | LargeObjects.when(p.LargeObjects) |
		TriggerDepth.when(p.TriggerDepth) | RuleSelects.when(p.RuleSelects) | BackendPID.when(p.BackendPID) |
		TimeInText.when(p.Time.InText) | TimeStored.when(p.Time.Stored) | TimeOwn.when(p.Time.Own) |
		TimeInWords.when(p.Time.Words) | TimeCascades.when(p.Time.Cascades != nil) | TimeParses.when(p.Time.Parses) | TimeClock.when(p.Time.Clock) |
		TimeInDefaults.when(p.Time.Defaults) | TimeSpells.when(p.Time.Spells) | TimeInKeyword.when(p.Time.Keyword) |
		TimeInBlock.when(p.Time.Block) | TimeOfStatement.when(p.Time.Statement) |
		Consults.when(len(p.Consults) > 0) | SeenToWrite.when(p.SeenToWrite.Load()) | DiffsView.when(p.DiffsView) | Handed.when(len(p.Handed) > 0) |
		Outside.when(p.Outside != "")
}

// Only says whether the statement has no other traits than these.
func (p *Plan) Only(allowed Traits) bool { return p.Traits()&^allowed == 0 }
