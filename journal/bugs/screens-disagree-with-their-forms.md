# Ten smaller faults made a screen say something other than what would be done

**Found by** an independent test of the console in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| Enter in the name field closed a case, with no reasons | Enter presses a form's first button | That button is disabled and hidden, and the form needs reasons. The API is unchanged |
| A closure begun before the reply never offered *Explained* | A draft is kept whole | It gets the fresh choices, and judges the reply once a choice is clicked again |
| A restored question counted more than it listed | The sentence was outside the form | It is inside, and made from the boxes |
| After Back, a report's form had other dates than the report | The browser restored what was typed | The form is reset, and says so while it differs |
| "On record" stayed under altered text | Nothing cleared it | Any input hides it, and the boxes are locked during a check |
| A double click on the dossier showed an error | The second request met the first | A second click on any link or button does nothing |
| A download after the session's end showed JSON, or left the sign-in page | It used the API's route; a file replaces no page | It has a page's route, and signing in leads back to the page |
| An opened reserve vanished with its epoch's hold | Only held epochs were listed | Those that a held epoch opened are listed too |
| A link's page dropped the period | The link had no query | It has the period's |
| *All matched* and *None checked* looked alike | One height, two pale colours | They differ in both |

**Test.** The four tests in `test/console/signs_test.go`, each of which failed on 0.2.0.
