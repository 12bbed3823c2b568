package accord

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/tapseal/tapseal/core/wire"
)

// CheckIndependence returns an error if, going by the parties' names, one party could decide a verdict, change the
// evidence, or check where it has a stake. For an amendment, before has the present nodes, and what is already wrong
// with them is let through: such an accord must still be able to replace a key, or mend one fault at a time.
func CheckIndependence(before, nodes []wire.Node) error {
	found := conflicts(nodes)
	for pair := range conflicts(before) {
		delete(found, pair)
	}
	var errs []error
	for _, why := range slices.Compact(slices.Sorted(maps.Values(found))) {
		errs = append(errs, errors.New(why))
	}
	return errors.Join(errs...)
}

// apart has the pairs of roles that no party may hold, in words that follow "runs".
var apart = map[[2]wire.Role]string{
	{wire.Checker, wire.Checker}: "two checkers, which is enough to decide a verdict",
	{wire.Replica, wire.Replica}: "two replicas, which is enough to change the evidence",
	{wire.Checker, wire.Gateway}: "a checker and the operator's nodes, and so would check itself",
	{wire.Checker, wire.Vault}:   "a checker and the operator's nodes, and so would check itself",
	{wire.Checker, wire.Office}:  "a checker and the office, which must read no user's text",
}

// conflicts says why, for each pair of nodes that must have different parties and is not known to.
func conflicts(nodes []wire.Node) map[[2]string]string {
	parties := make([]string, len(nodes))
	for i, n := range nodes {
		parties[i] = partyKey(n.Party)
	}
	found := map[[2]string]string{}
	for i, a := range nodes {
		for k, b := range nodes {
			what, pair := apart[[2]wire.Role{a.Role, b.Role}], [2]string{a.Name, b.Name}
			switch {
			case what == "" || a.Role == b.Role && a.Name <= b.Name:
			case parties[k] == "":
				found[pair] = unnamed(b.Role)
			case parties[i] == "":
				found[pair] = unnamed(a.Role)
			case mixedWord.MatchString(a.Party+" "+b.Party) && parties[i] != parties[k]:
				found[pair] = fmt.Sprintf("%+q mixes alphabets, and so may imitate another name", mixedWord.FindString(a.Party+" "+b.Party))
			case parties[i] == parties[k]:
				found[pair] = fmt.Sprintf("%q runs %s: give %s to another party", b.Party, what, a.Name)
			}
		}
	}
	return found
}

func unnamed(role wire.Role) string {
	return fmt.Sprintf("not every %s has a party: name it in brackets above its host, or as party in the terms", role)
}

// Each of these characters looks, in one case or both, like the Latin letter below it.
var (
	lookAlikes = []rune("авекмнорстухѕіјԁԛԝӏ" + "αβεζηικμνορτυχ" + "01i|ıɩɑɡǀһү" +
		cases.Fold().String("ᎪᏴᏟᎠᎬᏀᎻᎥᎫᏦᏞᎷᏢᎡᏚᎢᏙᎳᎩᏃ"+"ꓮꓐꓚꓓꓰꓝꓖꓧꓲꓙꓗꓡꓟꓠꓳꓑꓣꓢꓔꓴꓦꓪꓫꓬꓜ"+"ⲀⲂⲤⲈⲎⲒⲔⲘⲚⲞⲢⲦⲬⲨⲌ"))
	latinTwins = []rune("abekmhopctyxsljdqwl" + "abezhlkmnoptyx" + "olllllaglhy" +
		"abcdeghljklmprstvwyz" + "abcdefghljklmnoprstuvwxyz" + "abcehlkmnoptxyz")
)

// likeLatin matches a letter of an alphabet in which many look Latin.
const likeLatin = `[\p{Cyrillic}\p{Greek}\p{Armenian}\p{Cherokee}\p{Coptic}\p{Lisu}]`

// mixedWord matches a word that has both kinds of letter.
var mixedWord = regexp.MustCompile(`\pL*(\p{Latin}[\pM\p{Cf}]*` + likeLatin + `|` + likeLatin + `[\pM\p{Cf}]*\p{Latin})\pL*`)

// partyKey is equal for names that differ only in case, spacing, punctuation, normal form, invisible characters or
// those letters.
func partyKey(name string) string {
	return norm.NFKD.String(strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Z, unicode.P, unicode.Cf, unicode.Variation_Selector,
			unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		if i := slices.Index(lookAlikes, r); i >= 0 {
			return latinTwins[i]
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(name))))
}
