package formats

import (
	"encoding/hex"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	vaults "github.com/tapseal/tapseal/internal/operator/retention"
)

// describeTags gives the first exchange's receipt a tag and vouchers, leases its key, and masks a record. The other vectors have
// none of these, like what earlier releases saved.
func (e *epoch) describeTags() {
	r := e.receipts[0]
	r.Release.Tag = (&wire.LaneClaim{Nonce: fixed("claim")}).Tag()
	e.sign(&r.Release, "tap-0")
	for _, replica := range []string{"replica-0", "replica-2"} {
		v := wire.Voucher{Lane: r.Release.Lane, Tag: r.Release.Tag}
		e.sign(&v, replica)
		r.Vouchers = append(r.Vouchers, v.Signed)
	}
	must(0, evidence.VerifySigners(&r, e.accord))
	e.vectors["tagged"] = object{"exchange": 0, "receipt": string(r.Append(nil))}

	var leases wire.Leases
	tap, _ := e.accord.Directory().Node("tap-0")
	for i, replica := range []string{"replica-0", "replica-1", "replica-2"} {
		leases = append(leases, wire.Lease{Tap: tap.Name, TapKey: tap.Key, Date: 1_800_000_000 + 60*uint64(i)})
		e.sign(&leases[i], replica)
	}
	e.vectors["leases"] = object{"tap": tap.Name, "key": tap.Key, "date": leases[0].Date, "header": leases.Header()}

	retention := wire.Key(fixed("retention"))
	plain := wire.Record{Kind: wire.ExchangeRecord, Finish: wire.Stop, First: 1, Frame: 2, Number: 3, Digest: fixed("x")}
	masked := plain
	new(vaults.RecordKey(retention)).Mask(&masked)
	e.vectors["masked"] = object{
		"retention_key": retention,
		"record":        hex.EncodeToString(plain.Append(nil)),
		"masked":        hex.EncodeToString(masked.Append(nil)),
	}
}
