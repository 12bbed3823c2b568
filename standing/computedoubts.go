package standing

import (
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// ComputeDoubts returns the accounts that keep the compute claim from holding, whoever is to blame, and whether or not
// they are closed. The epochs are as for [ComputeAccounts].
func ComputeDoubts(a *wire.Accord, epochs []*evidence.Summary) []ComputeAccount {
	return lasting(ComputeAccounts(a, epochs), ComputeAccount.excess)
}
