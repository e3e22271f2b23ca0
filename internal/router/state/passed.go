package state

// Passed returns what is found in the texts that a statement may hand to dynamic SQL.
func Passed[T any](r *Request, find func(string) []T) []T {
	if !r.State.FreeSQL {
		return nil
	}
	all := find(r.SQL)
	for _, param := range r.Query.Params {
		all = append(all, find(string(param))...)
	}
	return all
}
