package control

import "strings"

// longestText is in bytes. An error can quote a whole row, and etcd refuses a record over 1.5 MiB.
const longestText = 16 << 10

// Abridge fits a text for people into a record. It leaves out the middle, since an error's code and place come last.
func Abridge(text string) string {
	const gap = " ... "
	if len(text) <= longestText {
		return text
	}
	kept := (longestText - len(gap)) / 2
	return strings.ToValidUTF8(text[:kept]+gap+text[len(text)-kept:], "")
}
