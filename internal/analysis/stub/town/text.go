package town

import "strings"

var names = strings.Fields(`ada amir ana bea bo cai cleo dara dev eli emi finn gia gus hana hugo ida ivo jin
	june kai kira lena luis mara milo nia noor olga omar pia quin ravi rosa sami suki tao tess uma vera wim yara zoe`)

var functionWords = strings.Fields(`the the the the a a and and to to of of in at on with for from about that
	I we she he they was were had is will not but after before my her his their it so`)

var contentWords = strings.Fields(`market bakery library harbor station school garden theater clinic workshop
	bridge river fountain museum kitchen office stadium chapel orchard bookshop pharmacy gallery tavern street
	neighbor teacher doctor cousin stranger baker mayor student painter driver sister brother landlord musician
	gardener colleague customer carpenter librarian grandmother friend visitor reporter tailor farmer nurse
	bread coffee letter ticket umbrella bicycle newspaper flowers apples keys parcel camera notebook lantern
	jacket recipe violin ladder basket photograph invitation receipt map soup cheese candle blanket radio
	walked talked waited bought sold borrowed returned promised forgot remembered noticed asked answered
	planned visited repaired painted cooked carried opened closed argued agreed laughed worried hoped heard
	wrote read found lost offered refused invited thanked explained wondered decided arrived left watched
	early late quiet crowded warm cold rainy bright tired curious cheerful anxious expensive cheap broken
	familiar strange empty busy careful generous polite narrow heavy fresh old new small large important
	morning evening afternoon yesterday tomorrow tonight weekend Monday Thursday Saturday winter spring summer
	election festival concert meeting wedding rehearsal dinner breakfast lesson holiday rumor weather rent
	budget project journey question story mistake favor debt appointment birthday deadline argument idea
	again already almost finally perhaps quickly slowly together nearby outside upstairs usually never soon`)

// appendText appends size bytes of sentences that need no JSON escaping.
func appendText(buffer []byte, key randomKey, size int) []byte {
	end := len(buffer) + size
	for index := int64(0); len(buffer) < end; index++ {
		draw := key.derive(index)
		words := contentWords
		if draw%8 < 3 {
			words = functionWords
		}
		buffer = append(buffer, words[draw.drawInteger(int64(len(words)))]...)
		if draw%16 == 15 {
			buffer = append(buffer, '.')
		}
		buffer = append(buffer, ' ')
	}
	return buffer[:end]
}

// appendRandomCharacters appends size characters with 6 bits of entropy each and no repeated substrings to exploit.
func appendRandomCharacters(buffer []byte, key randomKey, size int) []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	end := len(buffer) + size
	for index := int64(0); len(buffer) < end; index++ {
		draw := key.derive(index)
		for range 10 {
			buffer = append(buffer, alphabet[draw%64])
			draw /= 64
		}
	}
	return buffer[:end]
}
